// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// A stock ERC-20 that its owner issues. It knows nothing of bundles.
contract Money is ERC20, Ownable {
    constructor(string memory name_, address issuer) ERC20(name_, "MONEY") Ownable(issuer) {}

    function mint(address to, uint256 amount) external onlyOwner {
        _mint(to, amount);
    }

    /// None, so that a wallet shows the same number as a step's `amount`.
    function decimals() public pure override returns (uint8) {
        return 0;
    }
}
