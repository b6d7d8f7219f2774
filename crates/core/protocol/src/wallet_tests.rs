//! What a fault in the vector code could do to a signature's check.

use crate::{Hash, Wallet};

#[test]
fn a_wrong_or_missing_guess_decides_nothing() {
    let [signer, other] = [1, 2].map(|number| Wallet::derive(0, "guesses", number));
    let digest = Hash([7; 32]);
    let signature = signer.sign_digest(&digest);
    for guess in [None, Some(other.address())] {
        assert!(signature.is_by(signer.address(), &digest, guess));
        assert!(!signature.is_by(signer.address(), &Hash([8; 32]), guess));
    }
}
