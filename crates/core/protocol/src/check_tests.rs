//! What a fault in the vector code or in the batch could do to a signature's check.

use sb_signatures::{Finding, SignatureCode, have_vectors_erred};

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
            let pending = Pending {
                claim: signature.claim(digest),
                signer: wallet.address(),
                hint,
                finding: Finding::Unknown,
            };
            Checks::default().judge(&[pending]).is_some()
        };
        assert!(is_good(&digest, &signer));
        assert!(!is_good(&Hash([8; 32]), &signer));
        assert!(!is_good(&digest, &other));
    }
}

#[test]
fn a_good_signature_that_the_vector_code_doubts_passes_and_ends_its_use() {
    let ([signer, other], digest) = ([1, 2].map(|number| Wallet::derive(0, "doubts", number)), Hash([7; 32]));
    let is_good = |wallet: &Wallet| {
        let claim = signer.sign_digest(&digest).claim(&digest);
        let pending = Pending { claim, signer: wallet.address(), hint: None, finding: Finding::Doubted };
        Checks::default().judge(&[pending]).is_some()
    };
    assert!(!is_good(&other) && !have_vectors_erred(), "a forgery is no error of ours");
    assert!(is_good(&signer) && have_vectors_erred());
    assert!(!SignatureCode::new(true).is_vector());
}
