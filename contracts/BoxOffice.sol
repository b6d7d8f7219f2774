// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PAYMENTS, isInFamily} from "./Payments.sol";
import {Tickets} from "./Tickets.sol";

/// Sells one event's tickets for a payment in the same bundle, which may be on another ledger.
contract BoxOffice {
    Tickets public tickets;
    /// Whether buyers name their seats.
    bool public numbered;
    /// Who is paid.
    address public organizer;
    /// The price of one seat.
    uint256 public price;
    /// The ledger, or the family of ledgers, whose money it takes.
    bytes32 public accepts;

    error WrongPayment();
    error NoSuchSeat();

    constructor(string memory name, uint256 seats, bool numbered_, address organizer_, uint256 price_, bytes32 accepts_) {
        tickets = new Tickets(name, seats);
        numbered = numbered_;
        organizer = organizer_;
        price = price_;
        accepts = accepts_;
    }

    /// Buys any `count` seats. The tokens get their numbers when the bundle is settled.
    function buy(uint256 count) external {
        require(!numbered, NoSuchSeat());
        charge(count);
        for (uint256 i = 0; i < count; i++) tickets.mint(msg.sender);
    }

    /// Buys `count` numbered seats in a row, from the seat `first`.
    function buySeats(uint256 first, uint256 count) external {
        require(numbered, NoSuchSeat());
        charge(count);
        for (uint256 i = 0; i < count; i++) tickets.mintSeat(msg.sender, first + i);
    }

    function charge(uint256 count) private {
        (bytes32 ledger, address payee, uint256 amount) = PAYMENTS.claim();
        require(isInFamily(ledger, accepts) && payee == organizer && amount == price * count, WrongPayment());
    }
}
