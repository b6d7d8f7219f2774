//! The contracts' calls, events and errors.

use alloy_primitives::U256;
use alloy_sol_types::{SolCall, sol};

sol! {
    #![sol(all_derives)]

    interface IPayments {
        function claim() external returns (bytes32 ledger, address payee, uint256 amount);
    }

    contract Money {
        event Transfer(address indexed from, address indexed to, uint256 value);
        error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed);

        constructor(string name, address issuer);
        function totalSupply() external view returns (uint256);
        function balanceOf(address account) external view returns (uint256);
        function transfer(address to, uint256 value) external returns (bool);
        function approve(address spender, uint256 value) external returns (bool);
        function transferFrom(address from, address to, uint256 value) external returns (bool);
        function mint(address to, uint256 amount) external;
    }

    contract Tickets {
        event Transfer(address indexed from, address indexed to, uint256 indexed tokenId);
        error SoldOut();
        error NoSuchSeat();
        error ERC721InvalidSender(address sender);

        function seats() external view returns (uint256);
        function sold() external view returns (uint256);
        function balanceOf(address owner) external view returns (uint256);
        function ownerOf(uint256 tokenId) external view returns (address);
        function transferFrom(address from, address to, uint256 tokenId) external;
    }

    contract BoxOffice {
        error WrongPayment();
        error NoSuchSeat();

        constructor(string name, uint256 seats, bool numbered, address organizer, uint256 price, bytes32 accepts);
        function tickets() external view returns (address);
        function numbered() external view returns (bool);
        function organizer() external view returns (address);
        function price() external view returns (uint256);
        function buy(uint256 count) external;
        function buySeats(uint256 first, uint256 count) external;
    }
}

/// The data of the call to a box office that buys `count` seats. As in a `buy-ticket` step, `seat` is the first numbered
/// seat, or 0 for an event without numbers.
pub fn buy_data(seat: u32, count: u64) -> Vec<u8> {
    let count = U256::from(count);
    match seat {
        0 => BoxOffice::buyCall { count }.abi_encode(),
        first => BoxOffice::buySeatsCall { first: U256::from(first), count }.abi_encode(),
    }
}
