//! Recognizes the strings that spell an instant. The grammar is part of the storage format.
//!
//! ```text
//! timestamp = YYYY-MM-DD [("T" | "t" | " ") HH [":" MM [":" SS [("." | ",") digit+]] [[" "] offset]]]
//! offset    = "Z" | "z" | "UTC" | ("+" | "-") HH [MM | ":" MM [":" SS]]
//! ```

use super::STRING_PREFIX_BYTES;

const SECONDS_PER_DAY: i32 = 86_400;
/// The years 0 to 9999.
const UNIX_SECONDS: std::ops::RangeInclusive<i64> = -62_167_219_200..=253_402_300_799;

/// An instant in UTC.
pub(super) struct Timestamp<'a> {
    /// The year, the month and the day.
    date: [i32; 3],
    second_of_day: i32,
    /// The digits after the decimal point, without trailing zeros.
    fraction: &'a [u8],
}

impl<'a> Timestamp<'a> {
    /// A missing offset is UTC, and a missing time is midnight. Returns `None` for any other text,
    /// for a date or time that does not exist, and for a UTC year outside 0 to 9999.
    #[inline]
    pub fn parse(text: &'a [u8]) -> Option<Self> {
        if text.get(4) != Some(&b'-') || text.len() > STRING_PREFIX_BYTES {
            return None;
        }
        Parser(text).read_timestamp()
    }

    /// Writes `YYYY-MM-DDTHH:MM:SS.fraction`, without a zero fraction, and only the date for
    /// midnight. The byte order of these spellings is the order of their instants.
    pub fn write_normal_form(&self, output: &mut Vec<u8>) {
        let Self { date: [year, month, day], second_of_day, fraction } = *self;
        let mut write_digit_pair = |separator: &[u8], number: i32| {
            output.extend_from_slice(separator);
            output.extend([number / 10, number % 10].map(|digit| b'0' + digit as u8));
        };
        write_digit_pair(b"", year / 100);
        write_digit_pair(b"", year % 100);
        write_digit_pair(b"-", month);
        write_digit_pair(b"-", day);
        if second_of_day > 0 || !fraction.is_empty() {
            write_digit_pair(b"T", second_of_day / 3600);
            write_digit_pair(b":", second_of_day / 60 % 60);
            write_digit_pair(b":", second_of_day % 60);
        }
        if !fraction.is_empty() {
            output.push(b'.');
            output.extend_from_slice(fraction);
        }
    }
}

/// Returns the Unix time in seconds of `text`, if it is a timestamp.
pub fn parse_timestamp_seconds(text: &str) -> Option<f64> {
    let Timestamp { date: [year, month, day], second_of_day, fraction } =
        Timestamp::parse(text.as_bytes())?;
    let day_count =
        chrono::NaiveDate::from_ymd_opt(year, month as u32, day as u32)?.to_epoch_days();
    let fraction = fraction.iter().rfold(0.0, |sum, digit| (sum + f64::from(digit - b'0')) / 10.0);
    Some(f64::from(day_count) * f64::from(SECONDS_PER_DAY) + f64::from(second_of_day) + fraction)
}

/// Returns the timestamp that is nearest to a Unix time in seconds.
pub fn format_timestamp_seconds(seconds: i64) -> String {
    let seconds = seconds.clamp(*UNIX_SECONDS.start(), *UNIX_SECONDS.end());
    chrono::DateTime::from_timestamp(seconds, 0).unwrap_or_default().to_rfc3339()
}

/// The unread text.
struct Parser<'a>(&'a [u8]);

impl<'a> Parser<'a> {
    fn read_timestamp(mut self) -> Option<Timestamp<'a>> {
        let year = self.read_digit_pair(99)? * 100 + self.read_digit_pair(99)?;
        self.read_byte(b"-")?;
        let month = self.read_digit_pair(12).filter(|&month| month > 0)?;
        self.read_byte(b"-")?;
        let day = self.read_digit_pair(count_days(year, month)).filter(|&day| day > 0)?;
        let (mut seconds, mut fraction) = (0, &[][..]);
        if self.read_byte(b"Tt ").is_some() {
            seconds = 3600 * self.read_digit_pair(23)?;
            if self.read_byte(b":").is_some() {
                seconds += 60 * self.read_digit_pair(59)?;
                if self.read_byte(b":").is_some() {
                    // A leap second equals the second after it.
                    seconds += self.read_digit_pair(60)?;
                    if self.read_byte(b".,").is_some() {
                        fraction = self.read_fraction()?;
                    }
                }
                if !self.0.is_empty() {
                    seconds -= self.read_offset_seconds()?;
                }
            }
        }
        let date = match seconds.div_euclid(SECONDS_PER_DAY) {
            -1 if (month, day) == (1, 1) => [year - 1, 12, 31],
            -1 if day == 1 => [year, month - 1, count_days(year, month - 1)],
            1 if (month, day) == (12, 31) => [year + 1, 1, 1],
            1 if day == count_days(year, month) => [year, month + 1, 1],
            day_shift => [year, month, day + day_shift],
        };
        let second_of_day = seconds.rem_euclid(SECONDS_PER_DAY);
        let is_valid = self.0.is_empty() && (0..=9999).contains(&date[0]);
        is_valid.then_some(Timestamp { date, second_of_day, fraction })
    }

    fn read_fraction(&mut self) -> Option<&'a [u8]> {
        let digit_count = self.0.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.0.split_off(..digit_count).filter(|digits| !digits.is_empty())?;
        let zero_count = digits.iter().rev().take_while(|&&digit| digit == b'0').count();
        Some(&digits[..digit_count - zero_count])
    }

    fn read_offset_seconds(&mut self) -> Option<i32> {
        self.read_byte(b" ");
        if matches!(self.0, b"Z" | b"z" | b"UTC") {
            self.0 = &[];
            return Some(0);
        }
        let sign = if self.read_byte(b"+-")? == b'+' { 1 } else { -1 };
        let mut seconds = 3600 * self.read_digit_pair(23)?;
        if !self.0.is_empty() {
            let has_colon = self.read_byte(b":").is_some();
            seconds += 60 * self.read_digit_pair(59)?;
            if has_colon && self.read_byte(b":").is_some() {
                seconds += self.read_digit_pair(59)?;
            }
        }
        Some(sign * seconds)
    }

    /// Consumes the next byte only if it is in `accepted_bytes`.
    fn read_byte(&mut self, accepted_bytes: &[u8]) -> Option<u8> {
        self.0.first().filter(|byte| accepted_bytes.contains(byte))?;
        self.0.split_off_first().copied()
    }

    fn read_digit_pair(&mut self, max_number: i32) -> Option<i32> {
        let &[tens @ b'0'..=b'9', ones @ b'0'..=b'9'] = self.0.split_off(..2)? else { return None };
        Some(i32::from((tens - b'0') * 10 + (ones - b'0'))).filter(|&number| number <= max_number)
    }
}

fn count_days(year: i32, month: i32) -> i32 {
    match month {
        2 => 28 + i32::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}
