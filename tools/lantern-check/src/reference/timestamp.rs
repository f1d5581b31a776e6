//! The text by which a string sorts: for a timestamp, its spelling in UTC.

const TIME_SHAPES: [&str; 3] = ["00:00", "00:00:00", "00:00:00."];
const OFFSET_SHAPES: [&str; 7] = ["Z", "z", "UTC", "+00", "+0000", "+00:00", "+00:00:00"];

/// Replaces every digit by `0`.
fn get_shape(text: &str) -> String {
    text.replace(|character: char| character.is_ascii_digit(), "0")
}

/// Reads the digits of `text` as hours, minutes and seconds.
fn parse_seconds(text: &str, max_second: i32) -> Option<i32> {
    let digits: String = text.chars().filter(char::is_ascii_digit).collect();
    let number: i32 = format!("{digits:0<6}").parse().ok()?;
    let (hour, minute, second) = (number / 10_000, number / 100 % 100, number % 100);
    (hour < 24 && minute < 60 && second <= max_second).then_some(hour * 3600 + minute * 60 + second)
}

/// Every date of `year`, and the dates before and after it.
fn list_dates(year: i32) -> Vec<(i32, i32, i32)> {
    let is_leap_year = if year % 100 == 0 { year % 400 == 0 } else { year % 4 == 0 };
    let day_counts = [31, 28 + i32::from(is_leap_year), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
    let mut dates = vec![(year - 1, 12, 31)];
    for (month, day_count) in (1..).zip(day_counts) {
        dates.extend((1..=day_count).map(|day| (year, month, day)));
    }
    dates.push((year + 1, 1, 1));
    dates
}

/// Returns the seconds after midnight in UTC, which may be negative, and the digits of the fraction.
fn parse_time(text: &str) -> Option<(i32, &str)> {
    if get_shape(text) == "00" {
        return Some((parse_seconds(text, 0)?, ""));
    }
    let offset = text.trim_start_matches(|character| "0123456789:.,".contains(character));
    let time = &text[..text.len() - offset.len()];
    let (time, fraction) = time.split_at(time.len().min("00:00:00.".len()));
    let offset_shape = get_shape(offset.strip_prefix(' ').unwrap_or(offset)).replace('-', "+");
    let is_valid = TIME_SHAPES.contains(&get_shape(time).replace(',', ".").as_str())
        && fraction.bytes().all(|byte| byte.is_ascii_digit())
        && time.ends_with(['.', ',']) != fraction.is_empty()
        && (offset.is_empty() || OFFSET_SHAPES.contains(&offset_shape.as_str()));
    let sign = if offset.contains('-') { -1 } else { 1 };
    is_valid.then_some((parse_seconds(time, 60)? - sign * parse_seconds(offset, 59)?, fraction))
}

/// Returns `None` unless `text` is a timestamp.
pub(super) fn convert_to_utc(text: &str) -> Option<String> {
    let (date, rest) = text.split_at_checked(10).filter(|_| text.len() <= 64)?;
    if get_shape(date) != "0000-00-00" {
        return None;
    }
    let date = (date[..4].parse().ok()?, date[5..7].parse().ok()?, date[8..].parse().ok()?);
    let (seconds, fraction) = match rest {
        "" => (0, ""),
        _ => parse_time(rest.strip_prefix(['T', 't', ' '])?)?,
    };
    let dates = list_dates(date.0);
    let index = dates.binary_search(&date).ok()? as i32 + seconds.div_euclid(86_400);
    let ((year, month, day), seconds) = (dates[index as usize], seconds.rem_euclid(86_400));
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let text =
        format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}.{fraction}");
    let text = text.trim_end_matches('0').trim_end_matches('.').trim_end_matches("T00:00:00");
    (0..10_000).contains(&year).then(|| text.to_owned())
}

/// Returns `None` unless `text` is a timestamp.
pub(super) fn convert_to_unix_seconds(text: &str) -> Option<f64> {
    let text = convert_to_utc(text)?;
    let date @ (year, ..) =
        (text[..4].parse().ok()?, text[5..7].parse().ok()?, text[8..10].parse().ok()?);
    let count_days_before =
        |year: i32| 365 * year + (year + 3) / 4 - (year + 99) / 100 + (year + 399) / 400;
    let day_of_year = list_dates(year).binary_search(&date).ok()? as i32 - 1;
    let day_count = count_days_before(year) - count_days_before(1970) + day_of_year;
    let (seconds, fraction) = text.get(11..).map_or(Some((0, "")), parse_time)?;
    let fraction: f64 = format!("0.{fraction}").parse().ok()?;
    Some(f64::from(day_count) * 86_400.0 + f64::from(seconds) + fraction)
}
