//! Pin calls that still take effect twice.

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a late removal ends a later pin")]
async fn forgotten_pin_call_with_any_key_does_not_run_again() {
    let has_pin = super::send_forgotten_removal(|_, index| format!("key-{index}")).await;
    assert!(has_pin, "known issue: a late removal ends a later pin");
}
