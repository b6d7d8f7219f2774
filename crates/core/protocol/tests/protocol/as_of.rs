//! A read's point keeps the forms that format 10 gave it.

use sb_protocol::{AsOf, wire};
use serde_json::json;

#[test]
fn a_point_has_its_old_forms_unless_it_comes_after_parts_of_an_open_block() {
    for sealed in [false, true] {
        let point = AsOf::new(300, sealed);
        assert_eq!(wire::encode(&point), wire::encode(&(300_u64, sealed)));
        assert_eq!(json!(point), json!({ "height": 300, "sealed": sealed }));
    }
    let in_rounds = AsOf { with_parts: true, ..AsOf::new(300, false) };
    assert_eq!(json!(in_rounds), json!({ "height": 300, "sealed": false, "withParts": true }));
    for point in [AsOf::new(300, false), AsOf::new(300, true), in_rounds] {
        assert_eq!(wire::decode::<AsOf>(&wire::encode(&point)).unwrap(), point);
        assert_eq!(serde_json::from_value::<AsOf>(json!(point)).unwrap(), point);
    }
}
