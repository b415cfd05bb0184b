//! Finds the sandbox profiles that work on this machine. The builder refuses commands in any other.

use std::time::Duration;

use hearth_api::Backoff;
use hearth_core::SandboxProfile;
use hearth_sandbox::HostError;

/// Failed probes are repeated after this delay, which doubles up to the next one.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Returns the profiles that pass `probe`, and the others. Any cause may end: a wrong clock, a full
/// disk or a kernel setting.
pub(crate) fn probe_profiles(
    probe: impl Fn(&SandboxProfile) -> Result<(), HostError>,
) -> (Vec<SandboxProfile>, Vec<SandboxProfile>) {
    let mut supported_profiles = Vec::new();
    let mut pending_profiles = Vec::new();
    for profile in SandboxProfile::list_executable() {
        let Err(error) = probe(&profile) else {
            supported_profiles.push(profile);
            continue;
        };
        tracing::warn!(?profile, %error, "refusing builds in this profile");
        pending_profiles.push(profile);
    }
    (supported_profiles, pending_profiles)
}

/// Repeats `probe` for each of `pending_profiles` until it passes, and then calls `add_profile`.
pub(crate) async fn repeat_probes(
    mut pending_profiles: Vec<SandboxProfile>,
    probe: impl Fn(&SandboxProfile) -> Result<(), HostError> + Clone + Send + 'static,
    mut add_profile: impl FnMut(SandboxProfile),
) {
    let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
    while !pending_profiles.is_empty() {
        backoff.wait().await;
        for profile in std::mem::take(&mut pending_profiles) {
            let probe = probe.clone();
            match hearth_transfer::run_blocking(move || (probe(&profile), profile)).await {
                (Ok(()), profile) => {
                    tracing::info!(?profile, "accepting builds in this profile");
                    add_profile(profile);
                }
                (Err(_), profile) => pending_profiles.push(profile),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use hearth_sandbox::Resource;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_profile_is_added_once_a_temporary_error_of_its_probe_ends() {
        let profiles = Vec::from_iter(SandboxProfile::list_executable());
        let delayed = profiles[0].clone();
        let attempt_count = Arc::new(AtomicU32::new(0));
        let probe = move |profile: &SandboxProfile| match (*profile == delayed)
            .then(|| attempt_count.fetch_add(1, Relaxed))
        {
            Some(0) => Err(HostError::Disturbed("the sandbox was paused".into())),
            Some(1) => Err(HostError::Unsupported("the clock is wrong".into())),
            Some(2..10) => Err(HostError::Exhausted(Resource::Disk)),
            _ => Ok(()),
        };
        let (supported_profiles, pending_profiles) = probe_profiles(&probe);
        assert_eq!(supported_profiles, profiles[1..]);
        assert_eq!(pending_profiles, profiles[..1]);
        let mut added_profiles = Vec::new();
        repeat_probes(pending_profiles, probe, |each| added_profiles.push(each)).await;
        assert_eq!(added_profiles, profiles[..1]);
    }
}
