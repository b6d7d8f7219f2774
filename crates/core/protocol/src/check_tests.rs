//! What a fault in the vector code or in the batch could do to a signature's check.

use super::{Checks, Pending};
use crate::{Hash, Wallet};

#[test]
fn recovery_decides_whatever_nothing_else_has_confirmed() {
    let [signer, other] = [1, 2].map(|number| Wallet::derive(0, "guesses", number));
    let digest = Hash([7; 32]);
    let signature = signer.sign_digest(&digest);
    let hint_of = |wallet: &Wallet| wallet.sign_digest(&digest).hint(&digest).map(|it| it.parts());
    for hint in [None, hint_of(&signer), hint_of(&other)] {
        let is_good = |digest: &Hash, wallet: &Wallet| {
            let pending =
                Pending { claim: signature.claim(digest), signer: wallet.address(), hint, confirmed: None };
            Checks::default().judge(&[pending]).is_some()
        };
        assert!(is_good(&digest, &signer));
        assert!(!is_good(&Hash([8; 32]), &signer));
        assert!(!is_good(&digest, &other));
    }
}
