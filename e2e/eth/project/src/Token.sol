// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

contract Token is ERC20("Token", "T") {
    function mint(address to, uint256 amount) external {
        require(amount > 0, "nothing to mint");
        _mint(to, amount);
    }
}

interface Cheats {
    function startBroadcast() external;
}

/// Deploys a token, and mints it 20 times.
contract Deploy {
    function run() external {
        Cheats(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        Token token = new Token();
        for (uint160 i = 1; i <= 20; i++) token.mint(address(1000 + i), i);
    }
}
