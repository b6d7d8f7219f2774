use sb_protocol::{Address, MAX_AMOUNT};

use super::rows::{Age, parse};

const ALICE: Address = Address([0xaa; 20]);
const BOB: Address = Address([0xbb; 20]);

fn file(text: &str) -> String {
    text.replace("ALICE", &format!("0x{}", "aa".repeat(20))).replace("BOB", &format!("0x{}", "BB".repeat(20)))
}

fn utf_16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// The same rows in each way that a spreadsheet may save them.
fn as_saved(text: &str) -> Vec<Vec<u8>> {
    let mut files = Vec::new();
    for delimiter in [",", ";", "\t"] {
        for ending in ["\n", "\r\n", "\r"] {
            let plain = file(text).replace(',', delimiter).replace('\n', ending);
            let marked = format!("\u{feff}{plain}");
            let big_endian = marked.encode_utf16().flat_map(u16::to_be_bytes).collect();
            files.extend([utf_16(&marked), big_endian, marked.into_bytes(), plain.into_bytes()]);
        }
    }
    files
}

#[test]
fn how_a_file_is_saved_makes_no_difference() {
    let texts = [
        "BOB,0\nALICE,1000000",
        "account,balance\nALICE,1000000\nBOB,0\n",
        "sep=,\nAddress,Amount,,\n\"ALICE\",\"1000000\",,\n\n,,,\n BOB , 0\u{a0},,\n,,,\n",
    ];
    for bytes in texts.into_iter().flat_map(as_saved) {
        let rows =
            Vec::from_iter(parse(&bytes, Age::New).unwrap().iter().map(|row| (row.account, row.balance)));
        assert_eq!(rows, [(ALICE, 1_000_000), (BOB, 0)]);
    }
}

#[test]
fn a_bad_row_is_refused_with_its_line_and_cause() {
    let rows = [
        ("BOB,1E+06", "scientific notation"),
        ("BOB,1.23457E+11", "scientific notation"),
        ("BOB,12.50", "digits only"),
        ("BOB,1.000", "digits only"),
        ("BOB,\"1,000\"", "digits only"),
        ("BOB,5 EUR", "digits only"),
        ("BOB,\"5", "digits only"),
        ("BOB,1,000", "but found 3"),
        ("BOB", "but found 1"),
        ("BOB,", "but found 1"),
        ("BOB,-5", "negative"),
        ("BOB,9007199254740992", "above 2^53 - 1"),
        ("BOB,99999999999999999999999", "above 2^53 - 1"),
        ("BOB,9007199254740991", "add up to more than"),
        ("0xAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA,0", "on line 2 already"),
        ("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAeD,1", "checksum"),
        ("0x0000000000000000000000000000000000000000,1", "all zeros"),
        ("0xbbbb,1", "expected 20 bytes"),
        ("Total,1", "the account \"Total\""),
        ("account,balance", "a heading must come first"),
    ];
    for (row, cause) in rows {
        for bytes in as_saved(&format!("account,balance\nALICE,1\n\n{row}\n0x{},1\n", "cc".repeat(20))) {
            let said = parse(&bytes, Age::New).unwrap_err().to_string();
            assert!(said.starts_with("line 4: ") && said.contains(cause), "{row}: {said}");
        }
    }
    assert!(parse(file(&format!("ALICE,1\nBOB,{}", MAX_AMOUNT - 1)).as_bytes(), Age::New).is_ok());
}

#[test]
fn a_file_of_another_sort_is_refused_with_its_cause() {
    let files = [
        (Vec::new(), "no row"),
        (b"account,balance\r\n".to_vec(), "no row"),
        (b"0xaa,5".to_vec(), "line 1: the account"),
        (file("ALICE,\"1\"\nBOB,\"125").into(), "line 2: a quote is never closed"),
        (b"Konto;Saldo".to_vec(), "line 1: a heading"),
        (b"PK\x03\x04\x14\0".to_vec(), "workbook"),
        (utf_16(&file("ALICE,1")), "UTF-8"),
        ([file("ALICE;1\nBOB;1").as_bytes(), b"\xa0000"].concat(), "line 2: the balance"),
    ];
    for (bytes, cause) in files {
        let said = parse(&bytes, Age::New).unwrap_err().to_string();
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_file_with_an_open_quote_that_was_imported_already_reads_as_it_did() {
    let rows = parse(file("ALICE,\"125").as_bytes(), Age::Imported).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| (row.account, row.balance))), [(ALICE, 125)]);
}
