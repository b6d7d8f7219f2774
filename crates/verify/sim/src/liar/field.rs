//! Any value as a tree of fields, found through its `Serialize`. So the liar can alter every field of
//! every message, those added later too, without knowing of any.

use std::{any::type_name, fmt, rc::Rc};

use sb_protocol::wire;
use serde::{Serialize, Serializer, ser};

/// A value, or a part of one.
#[derive(Debug, Clone)]
pub(super) struct Field {
    /// What its record calls it, if anything.
    pub(super) name: &'static str,
    pub(super) of_type: &'static str,
    /// Which variant it is, if it is of an enum.
    pub(super) variant: &'static str,
    /// What it takes once it is decoded, without what it points to.
    pub(super) memory_bytes: usize,
    pub(super) shape: Shape,
}

/// What postcard tells apart. An `Option` is encoded as a list of at most one.
#[derive(Debug, Clone)]
pub(super) enum Shape {
    Number {
        value: u64,
        most: u64,
    },
    Bytes(Vec<u8>),
    List {
        items: Vec<Rc<Field>>,
        most: usize,
    },
    /// A list of one item, so many times.
    Repeated {
        item: Rc<Field>,
        count: usize,
    },
    Record {
        tag: Option<u32>,
        fields: Vec<Rc<Field>>,
    },
}

impl Field {
    pub(super) fn of<T: Serialize + ?Sized>(name: &'static str, value: &T) -> Self {
        let (of_type, memory_bytes, shape) = (type_name::<T>(), size_of_val(value), Shape::Bytes(Vec::new()));
        let empty = Self { name, of_type, variant: "", memory_bytes, shape };
        value.serialize(Reader(empty)).expect("our types always encode")
    }

    pub(super) fn children(&self) -> &[Rc<Self>] {
        match &self.shape {
            Shape::List { items: children, .. } | Shape::Record { fields: children, .. } => children,
            _ => &[],
        }
    }

    /// The field that is reached by taking these children in turn.
    pub(super) fn at_mut(&mut self, path: &[usize]) -> &mut Self {
        let Some((&first, rest)) = path.split_first() else { return self };
        let (Shape::List { items: children, .. } | Shape::Record { fields: children, .. }) = &mut self.shape
        else {
            unreachable!("the path was found in this tree")
        };
        Rc::make_mut(&mut children[first]).at_mut(rest)
    }

    /// Shows `visit` this field and all below it, each with the `path` to it.
    pub(super) fn walk<'a>(&'a self, path: &mut Vec<usize>, visit: &mut impl FnMut(&[usize], &'a Self)) {
        visit(path, self);
        for (index, child) in self.children().iter().enumerate() {
            path.push(index);
            child.walk(path, visit);
            path.pop();
        }
    }

    /// Its [`wire`] encoding.
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = match &self.shape {
            &Shape::Number { value, most: ..=255 } => vec![value as u8],
            Shape::Number { value, .. } => wire::encode(value),
            Shape::Bytes(bytes) => wire::encode(bytes),
            Shape::List { items, .. } => wire::encode(&items.len()),
            Shape::Repeated { item, count } => [wire::encode(count), item.encode().repeat(*count)].concat(),
            Shape::Record { tag, .. } => tag.as_ref().map(wire::encode).unwrap_or_default(),
        };
        self.children().iter().for_each(|child| bytes.extend(child.encode()));
        bytes
    }
}

/// Fills in a field's shape.
struct Reader(Field);

type Read<T = Field> = Result<T, fmt::Error>;

impl Reader {
    fn with(self, shape: Shape) -> Self {
        Self(Field { shape, ..self.0 })
    }

    fn list(self, most: usize) -> Self {
        self.with(Shape::List { items: Vec::new(), most })
    }

    fn record(self, tag: Option<u32>, variant: &'static str) -> Self {
        Self(Field { variant, ..self.0 }).with(Shape::Record { tag, fields: Vec::new() })
    }

    fn push<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Read<()> {
        if let Shape::List { items: children, .. } | Shape::Record { fields: children, .. } =
            &mut self.0.shape
        {
            children.push(Field::of(name, value).into());
        }
        Ok(())
    }

    fn of_one<T: Serialize + ?Sized>(mut self, value: &T) -> Read {
        self.push(self.0.variant, value).map(|()| self.0)
    }
}

macro_rules! numbers {
    ($($method:ident: $type:ty => $most:expr,)*) => {$(
        fn $method(self, value: $type) -> Read {
            Ok(self.with(Shape::Number { value: value.into(), most: $most.into() }).0)
        }
    )*};
}

/// No message holds one of these today. One that did would be altered as its bytes.
macro_rules! opaque {
    ($($method:ident: $type:ty,)*) => {$(
        fn $method(self, value: $type) -> Read {
            let mut record = self.record(None, "");
            wire::encode(&value).iter().try_for_each(|byte| record.push("", byte)).map(|()| record.0)
        }
    )*};
}

macro_rules! compounds {
    ($($method:ident($($argument:tt: $type:ty),*) => $begin:ident $with:tt,)*) => {$(
        fn $method(self, $($argument: $type),*) -> Read<Self> {
            Ok(self.$begin $with)
        }
    )*};
}

type Text = &'static str;

impl Serializer for Reader {
    type Ok = Field;
    type Error = fmt::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    numbers! {
        serialize_bool: bool => true,
        serialize_u8: u8 => u8::MAX,
        serialize_u16: u16 => u16::MAX,
        serialize_u32: u32 => u32::MAX,
        serialize_u64: u64 => u64::MAX,
    }

    opaque! {
        serialize_i8: i8,
        serialize_i16: i16,
        serialize_i32: i32,
        serialize_i64: i64,
        serialize_f32: f32,
        serialize_f64: f64,
        serialize_char: char,
    }

    compounds! {
        serialize_seq(_: Option<usize>) => list(usize::MAX),
        serialize_map(_: Option<usize>) => list(usize::MAX),
        serialize_tuple(_: usize) => record(None, ""),
        serialize_struct(_: Text, _: usize) => record(None, ""),
        serialize_tuple_struct(_: Text, _: usize) => record(None, ""),
        serialize_tuple_variant(_: Text, tag: u32, name: Text, _: usize) => record(Some(tag), name),
        serialize_struct_variant(_: Text, tag: u32, name: Text, _: usize) => record(Some(tag), name),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Read {
        Ok(self.with(Shape::Bytes(bytes.into())).0)
    }

    fn serialize_str(self, text: &str) -> Read {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_none(self) -> Read {
        Ok(self.list(1).0)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Read {
        self.list(1).of_one(value)
    }

    fn serialize_unit(self) -> Read {
        Ok(self.record(None, "").0)
    }

    fn serialize_unit_struct(self, _: Text) -> Read {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: Text, tag: u32, name: Text) -> Read {
        Ok(self.record(Some(tag), name).0)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Text, value: &T) -> Read {
        self.record(None, "").of_one(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Text,
        tag: u32,
        name: Text,
        value: &T,
    ) -> Read {
        self.record(Some(tag), name).of_one(value)
    }
}

macro_rules! parts {
    ($($trait:ident::$method:ident($($name:ident)?) => $called:expr,)*) => {$(
        impl ser::$trait for Reader {
            type Ok = Field;
            type Error = fmt::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Text,)? value: &T) -> Read<()> {
                self.push($called, value)
            }

            fn end(self) -> Read {
                Ok(self.0)
            }
        }
    )*};
}

parts! {
    SerializeSeq::serialize_element() => "",
    SerializeTuple::serialize_element() => "",
    SerializeTupleStruct::serialize_field() => "",
    SerializeTupleVariant::serialize_field() => "",
    SerializeStruct::serialize_field(name) => name,
    SerializeStructVariant::serialize_field(name) => name,
}

/// A map is a list of pairs.
impl ser::SerializeMap for Reader {
    type Ok = Field;
    type Error = fmt::Error;

    fn serialize_entry<K: Serialize + ?Sized, V: Serialize + ?Sized>(
        &mut self,
        key: &K,
        value: &V,
    ) -> Read<()> {
        self.push("", &(key, value))
    }

    fn serialize_key<T: Serialize + ?Sized>(&mut self, _: &T) -> Read<()> {
        Err(fmt::Error)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, _: &T) -> Read<()> {
        Err(fmt::Error)
    }

    fn end(self) -> Read {
        Ok(self.0)
    }
}
