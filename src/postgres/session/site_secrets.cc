#include "postgres/session/site_secrets.h"

#include "postgres/nodes.h"

extern "C" {
#include <postmaster/postmaster.h>
}

namespace shellcube::postgres {
namespace {

// Each goes on to quote a secret, or what may be the rest of one that lacks its quotes.
constexpr std::string_view kQuotingMessages[] = {
    "authentication option not in name=value format", "unrecognized authentication option name",
    "could not parse RADIUS secret list", "invalid connection type",
    "invalid authentication method"};

emit_log_hook_type next_log = nullptr;

void HideSecrets(ErrorData* error) {
  // A refused login quotes the whole rule.
  if (ClientAuthInProgress && error->detail_log != nullptr && MyProcPort != nullptr &&
      MyProcPort->hba != nullptr) {
    const char* quoted = psprintf(": \"%s", MyProcPort->hba->rawline);
    if (char* rule = strstr(error->detail_log, quoted)) *rule = '\0';
  }
  if (error->sqlerrcode == ERRCODE_CONFIG_FILE_ERROR && error->message_id != nullptr) {
    for (const std::string_view start : kQuotingMessages) {
      if (!std::string_view(error->message_id).starts_with(start)) continue;
      pfree(error->message);
      error->message = pnstrdup(start.data(), start.size());
    }
  }
  if (next_log != nullptr) next_log(error);
}

}  // namespace

void InstallSiteSecretsHook() { next_log = std::exchange(emit_log_hook, HideSecrets); }

}  // namespace shellcube::postgres
