//! Maps keys to blob names in which no segment ends with a dot.
//!
//! Azure may remove such a dot, so the tenants `acme.` and `acme` would share their objects. The
//! mapping must keep the order of the keys, because listings are paged by key:
//!
//! - `./` becomes `..~/`. In a key, `/` sorts after `.` and before `0`. So does `.~`, since `~` sorts
//!   after every character that can follow a dot.
//! - A final `.` becomes `.!`. The end of a key sorts before every character, and so does `!`.
//!
//! Lantern's own keys have neither `~` nor `!`, so the mapping is injective. It is a stored format.

/// Returns whether a user's `prefix` is free of the characters of the escape sequences.
pub(super) fn is_encodable(prefix: &str) -> bool {
    !prefix.contains(".~") && !prefix.contains(".!")
}

/// A final dot of `prefix` stays, since the key may go on after it.
pub(super) fn encode_prefix(prefix: &str) -> String {
    prefix.replace("./", "..~/")
}

pub(super) fn encode_key(key: &str) -> String {
    encode_prefix(key) + if key.ends_with('.') { "!" } else { "" }
}

pub(super) fn decode_name(name: &str) -> String {
    let name = name.strip_suffix('!').filter(|name| name.ends_with('.')).unwrap_or(name);
    name.replace("..~/", "./")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_keep_the_order_and_the_prefixes_of_their_keys() {
        let mut keys = vec!["a".to_owned()];
        for index in 0..4000 {
            keys.extend(
                ['-', '.', '/', '0', 'z'].map(|character| format!("{}{character}", keys[index])),
            );
        }
        keys.sort();
        let names = Vec::from_iter(keys.iter().map(|key| encode_key(key)));
        assert!(names.is_sorted_by(|left, right| left < right));
        for (key, name) in keys.iter().zip(&names) {
            assert!(!name.split('/').any(|segment| segment.ends_with('.')), "{name}");
            assert_eq!(&decode_name(name), key);
            assert!(
                (0..=key.len()).all(|end| name.starts_with(&encode_prefix(&key[..end]))),
                "{key}"
            );
        }
        assert_eq!(encode_key("tenants/acme./a."), "tenants/acme..~/a.!");
    }
}
