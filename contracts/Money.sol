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

/// The predeploy that keeps what a ledger's issuer has decided.
interface IAuthority {
    function issuer() external view returns (address);
}

/// Money whose owner is always the ledger's issuer, so that a handover moves the right to mint too.
contract IssuersMoney is Money {
    error OwnerIsTheIssuer();

    constructor(string memory name_) Money(name_, msg.sender) {}

    function owner() public view override returns (address) {
        return IAuthority(address(0x5b01)).issuer();
    }

    function transferOwnership(address) public pure override {
        revert OwnerIsTheIssuer();
    }

    function renounceOwnership() public pure override {
        revert OwnerIsTheIssuer();
    }
}
