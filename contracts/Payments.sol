// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// The predeploy that tells a contract of the payment which its step names.
interface IPayments {
    /// Returns the `transfer` of this bundle that pays for this step. It takes effect if and only if this step does.
    /// Only the step's target may call this, and only once. It reverts otherwise, and if the step names no payment.
    /// @return ledger The ledger whose money it is in, such as `bytes32("payments-0")`.
    /// @return payee Who is paid.
    /// @return amount The transfer's `amount`, without any token's scale.
    function claim() external returns (bytes32 ledger, address payee, uint256 amount);
}

IPayments constant PAYMENTS = IPayments(address(0x5b00));

/// Whether the name `ledger` is `family`, or continues that with a dash.
function isInFamily(bytes32 ledger, bytes32 family) pure returns (bool) {
    uint256 length = 0;
    while (family[length] != 0) length++;
    uint256 restBits = 256 - 8 * length;
    return ledger >> restBits == family >> restBits && (ledger[length] == 0 || ledger[length] == "-");
}
