#include "cli/sessions.h"

#include <absl/time/time.h>

#include <format>

namespace shellcube::cli {

std::string GatewaySession::Id() const { return std::format("{}/{}", gateway, session.pid()); }

std::string GatewaySession::Text() const {
  return std::format("{} of {} ({} for {})", Id(), session.user(), session.state(),
                     Duration(session.state_s()));
}

nlohmann::ordered_json GatewaySession::Json() const {
  return {{"id", Id()},
          {"gateway", gateway},
          {"pid", session.pid()},
          {"user", session.user()},
          {"client", session.client()},
          {"state", session.state()},
          {"state_s", session.state_s()},
          {"transaction_s", session.transaction_s()},
          {"epoch", session.has_epoch() ? nlohmann::ordered_json(session.epoch()) : nullptr},
          {"holds_up_purge", session.holds_up_purge()}};
}

std::string Duration(double seconds) {
  return absl::FormatDuration(
      absl::Trunc(absl::Seconds(seconds), seconds < 1 ? absl::Milliseconds(1) : absl::Seconds(1)));
}

}  // namespace shellcube::cli
