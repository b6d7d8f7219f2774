// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {ERC721} from "@openzeppelin/contracts/token/ERC721/ERC721.sol";

/// One event's tickets: a stock ERC-721, with the tokens 1 to `seats`. It knows nothing of bundles.
/// Its owner should use only one of the two ways to mint.
contract Tickets is ERC721, Ownable {
    uint256 public seats;
    /// It has a whole slot to itself. If it shared one, only one bundle a slot could raise it.
    uint256 public sold;

    error SoldOut();
    error NoSuchSeat();

    constructor(string memory name_, uint256 seats_) ERC721(name_, "TICKET") Ownable(msg.sender) {
        seats = seats_;
    }

    /// Mints the next token.
    function mint(address to) external onlyOwner {
        require(sold < seats, SoldOut());
        _safeMint(to, ++sold);
    }

    /// Mints the token `seat`. If it has an owner, this reverts with `ERC721InvalidSender`.
    function mintSeat(address to, uint256 seat) external onlyOwner {
        require(seat >= 1 && seat <= seats, NoSuchSeat());
        sold++;
        _safeMint(to, seat);
    }
}
