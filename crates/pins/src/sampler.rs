//! A deserializer that makes its values up, and notes the layout that it is asked for.
//!
//! `serde-reflection` does much the same, but knows a type by its bare name, and so can't take two
//! instances of a generic one.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor, value::Error,
};

/// A line for each field and each variant, with its position and its type.
pub type Layout = BTreeSet<String>;

/// They pass for a MAC, a set of stripes, and a volume's packed assignments.
const BYTES: [u8; 16] = [1, 2, 1, 0, 2, 2, 2, 0, 3, 2, 3, 0, 4, 2, 4, 0];

type Names = &'static [&'static str];

/// Without its paths, as in `Result<Joined, Incarnation>`.
pub fn name_of<T>() -> String {
    let paths = std::any::type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
    paths.filter_map(|path| path.rsplit("::").next()).collect()
}

pub struct Sampler<'a> {
    pub layout: &'a mut Layout,
    /// The fields, variants and positions that lead to the value being made.
    path: Vec<String>,
    /// By its path, how often each enum has been made, and how many variants it has. They take turns.
    enums: BTreeMap<Vec<String>, (usize, usize)>,
    /// That of the value that has just been made.
    last_type: String,
}

impl<'a> Sampler<'a> {
    pub fn new(layout: &'a mut Layout) -> Sampler<'a> {
        Sampler { layout, path: vec![], enums: BTreeMap::new(), last_type: String::new() }
    }

    /// Every option has a value, and every list one item.
    pub fn sample<T: DeserializeOwned>(&mut self, name: &str) -> T {
        let value = T::deserialize(&mut *self);
        self.note(&format!("[{name}]"));
        value.unwrap_or_else(|why| panic!("can't make up {:?} of {name}: {why}", self.path))
    }

    pub fn has_made_every_variant(&self) -> bool {
        self.enums.values().all(|(made, variants)| made >= variants)
    }

    fn note(&mut self, place: &str) {
        self.layout.insert(format!("{place}: {}", self.last_type));
    }

    /// It follows from the path, so that fields differ. An erasure code takes only certain ones.
    fn number(&self) -> u16 {
        match Vec::from_iter(self.path.iter().map(String::as_str))[..] {
            [.., "quorum" | "code", "0"] => 1000,
            [.., "quorum" | "code", "1"] => 100,
            [.., "column"] => 5,
            _ => u16::from(blake3::hash(self.path.concat().as_bytes()).as_bytes()[0]).max(1),
        }
    }

    /// Gives the items' types too.
    fn items<'de, V: Visitor<'de>>(
        &mut self,
        names: Vec<String>,
        visitor: V,
    ) -> Result<(V::Value, Vec<String>), Error> {
        let mut items = Items { sampler: self, names, types: vec![] };
        Ok((visitor.visit_seq(&mut items)?, items.types))
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        owner: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, types) = self.items(names.iter().map(|&it| it.into()).collect(), visitor)?;
        let fields = names.iter().zip(types).enumerate();
        self.layout
            .extend(fields.map(|(at, (name, its))| format!("{owner}.{at:02} {name}: {its}")));
        self.last_type = owner.into();
        Ok(value)
    }

    /// For a type that is only a name for the last one.
    fn named<T>(&mut self, name: &str, value: T) -> Result<T, Error> {
        self.note(name);
        self.last_type = name.into();
        Ok(value)
    }
}

/// One a line: `method: "type", |sampler, visitor| value;`.
macro_rules! leaves {
    ($($method:ident: $name:literal, |$it:pat_param, $visitor:ident| $visit:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $visitor: V) -> Result<V::Value, Error> {
            self.last_type = $name.into();
            let $it = self;
            $visit
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    leaves! {
        deserialize_unit: "()", |_, visitor| visitor.visit_unit();
        deserialize_bool: "bool", |it, visitor| visitor.visit_bool(it.number() % 2 == 1);
        deserialize_u8: "u8", |it, visitor| visitor.visit_u16(it.number());
        deserialize_u16: "u16", |it, visitor| visitor.visit_u16(it.number());
        deserialize_u32: "u32", |it, visitor| visitor.visit_u16(it.number());
        deserialize_u64: "u64", |it, visitor| visitor.visit_u16(it.number());
        deserialize_u128: "u128", |it, visitor| visitor.visit_u16(it.number());
        deserialize_i32: "i32", |it, visitor| visitor.visit_u16(it.number());
        deserialize_i64: "i64", |it, visitor| visitor.visit_u16(it.number());
        deserialize_f32: "f32", |it, visitor| visitor.visit_u16(it.number());
        deserialize_f64: "f64", |it, visitor| visitor.visit_u16(it.number());
        deserialize_str: "text", |it, visitor| visitor.visit_str(&format!("{:04x}", it.number()));
        deserialize_string: "text", |it, visitor| it.deserialize_str(visitor);
        deserialize_bytes: "bytes", |_, visitor| visitor.visit_bytes(&BYTES);
        deserialize_byte_buf: "bytes", |_, visitor| visitor.visit_bytes(&BYTES);
    }

    serde::forward_to_deserialize_any! { i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("no such type is stored or sent"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(&mut *self)?;
        self.last_type = format!("Option<{}>", self.last_type);
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, types) = self.items(vec!["item".into()], visitor)?;
        self.last_type = format!("[{}]", types.concat());
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut entry =
            Items { sampler: self, names: vec!["key".into(), "value".into()], types: vec![] };
        let value = visitor.visit_map(&mut entry)?;
        self.last_type = format!("Map<{}>", entry.types.join(", "));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, types) = self.items((0..len).map(|it| it.to_string()).collect(), visitor)?;
        self.last_type = match len > 3 && types.iter().all(|it| *it == types[0]) {
            true => format!("[{}; {len}]", types[0]),
            false => format!("({})", types.join(", ")),
        };
        Ok(value)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.deserialize_unit(visitor)?;
        self.named(&name_of::<V::Value>(), value)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = visitor.visit_newtype_struct(&mut *self)?;
        self.named(&name_of::<V::Value>(), value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.deserialize_tuple(len, visitor)?;
        self.named(&name_of::<V::Value>(), value)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(&name_of::<V::Value>(), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (made, _) = self.enums.entry(self.path.clone()).or_insert((0, variants.len()));
        let index = *made % variants.len();
        *made += 1;
        let (name, variant) = (name_of::<V::Value>(), variants[index]);
        self.path.push(variant.into());
        let value = visitor.visit_enum(Variant {
            sampler: self,
            name: format!("{name}::{variant}"),
            index,
        })?;
        self.path.pop();
        self.note(&format!("{name}.{index:02} {variant}"));
        self.last_type = name;
        Ok(value)
    }
}

struct Items<'s, 'a> {
    sampler: &'s mut Sampler<'a>,
    names: Vec<String>,
    /// Of those that have been made.
    types: Vec<String>,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(name) = self.names.get(self.types.len()) else { return Ok(None) };
        self.sampler.path.push(name.clone());
        let value = seed.deserialize(&mut *self.sampler)?;
        self.sampler.path.pop();
        self.types.push(self.sampler.last_type.clone());
        Ok(Some(value))
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a key has a value"))
    }
}

struct Variant<'s, 'a> {
    sampler: &'s mut Sampler<'a>,
    name: String,
    index: usize,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        seed.deserialize(self.index.into_deserializer()).map(|tag| (tag, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.sampler.last_type = "nothing".into();
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.sampler.fields(&self.name, fields, visitor)
    }
}
