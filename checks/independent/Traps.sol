// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// Each trap succeeds on most states, and reverts on a few nearby ones for a reason that is easy to overlook.
/// A ledger that overlooks one holds a part that then fails at its settling.
contract Traps {
    uint256 level;
    uint256 counter;
    uint256 copy;
    uint256 toggle;
    uint8 low;
    uint8 high;
    mapping(uint256 => uint256) rows;
    uint256[] list;
    uint256 transient carried;

    function spin() external pure { while (true) {} }
    function read() external view returns (uint256) { return level; }
    function shout() external view { assembly { mstore(0, sload(level.slot)) revert(0, 32) } }
    function store() external { toggle += 1; }
    function undo() external { level += 7; revert(); }
    function avoid(uint256 value, uint256 x) public pure { require(value != x); }

    function spring(uint256 trap, uint256 x) external payable {
        if (trap == 0) level += 1;
        else if (trap == 1) level -= 1;
        else if (trap == 2) level -= 2;
        else if (trap == 3) { carried = level; avoid(carried, x); }
        else if (trap == 4) avoid(this.read(), x);
        else if (trap == 5) this.avoid(level, x);
        else if (trap == 6) try this.shout() {} catch (bytes memory said) { avoid(abi.decode(said, (uint256)), x); }
        else if (trap == 7) { (, bytes memory same) = address(4).staticcall(abi.encode(level)); avoid(abi.decode(same, (uint256)), x); }
        else if (trap == 8) avoid(uint8(abi.encode(level)[31]), x);
        else if (trap == 9) require(keccak256(abi.encode(level)) != keccak256(abi.encode(x)));
        else if (trap == 10) avoid(~level, ~x);
        else if (trap == 11) require(int256(level) - int256(x) < 0);
        else if (trap == 12) copy = ++level;
        else if (trap == 13) avoid(copy, x);
        else if (trap == 14) try this.undo() {} catch { avoid(level, x); }
        // The store costs 20,000 from zero, and 2,900 otherwise.
        else if (trap == 15) this.store{gas: 12000}();
        else if (trap == 16) toggle += 1;
        else if (trap == 17) toggle -= 1;
        else if (trap == 18) toggle = 0;
        else if (trap == 19) { uint256 gas = gasleft(); toggle += 1; require(gas - gasleft() < 12000); }
        else if (trap == 20) { unchecked { low += 100; } }
        else if (trap == 21) { low += 60; high ^= 1; }
        else if (trap == 22) { require(rows[++counter] == 0); rows[counter] = 1; }
        else if (trap == 23) { require(rows[++counter + 1] == 0); rows[counter + 1] = 1; }
        else if (trap == 24) rows[counter + x] = 1;
        else if (trap == 25) counter += x;
        else if (trap == 26) counter -= 1;
        else if (trap == 27) list.push(x);
        else if (trap == 28) { avoid(list[list.length - 1], x); list.pop(); }
        else if (trap == 29) payable(msg.sender).transfer(4 * x);
        else if (trap == 30) avoid(address(this).balance, x);
        else if (trap == 31) avoid(level + toggle, x);
        else avoid(level, toggle);
    }
}
