use sb_protocol::text::{self, BadText};
use sb_protocol::{Address, Signature, Step};
use serde_json::{Value, from_value, json};

#[test]
fn an_address_in_mixed_case_must_match_its_checksum() {
    for number in 0..200 {
        let address = sb_protocol::Wallet::derive(1, "user", number).address();
        let typed = alloy_sol_types::private::Address::from(address.0).to_checksum(None);
        for form in [
            typed.clone(),
            typed[2..].into(),
            typed.to_lowercase(),
            format!("0x{}", typed[2..].to_uppercase()),
        ] {
            assert_eq!(form.parse(), Ok(address));
        }
    }
    let good = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
    assert!(good.parse::<Address>().is_ok());
    for mistyped in [good.replace("605", "606"), good.replace("605", "650"), good.replace("5aA", "5AA")] {
        assert_eq!(mistyped.parse::<Address>(), Err(BadText::Checksum));
        assert_eq!(mistyped[2..].parse::<Address>(), Err(BadText::Checksum));
        assert!(from_value::<Address>(json!(mistyped)).unwrap_err().to_string().contains("checksum"));
    }
}

#[test]
fn bytes_of_the_wrong_length_are_told_their_true_length() {
    let complaint = |text: String| from_value::<Signature>(json!(text)).unwrap_err().to_string();
    assert!(complaint(format!("0x{}", "11".repeat(64))).ends_with("but found 64 (128 digits)"));
    assert!(complaint(format!("0x{}", "1g".repeat(65))).contains("a character other than"));
}

#[test]
fn a_number_may_be_a_string_of_digits() {
    let step = |field: &str, value: Value| {
        from_value::<Step>(json!({ "ledger": "a", "action": "b", "from": Address::default(), field: value }))
            .ok()
    };
    for form in [json!(26), json!("26"), json!("0x1a")] {
        assert_eq!(step("amount", form).unwrap().amount, 26);
    }
    for form in
        [json!(""), json!("0x"), json!("-1"), json!(-1), json!("1.5"), json!(1.5), json!("1e3"), json!(null)]
    {
        assert_eq!(step("amount", form), None);
    }
    assert_eq!(step("payment", json!("256")), None);
}

#[test]
fn a_file_that_is_not_text_is_refused_rather_than_misread() {
    assert_eq!(text::decode(b"data = '/srv/caf\xe9'"), Err(BadText::Encoding));
}
