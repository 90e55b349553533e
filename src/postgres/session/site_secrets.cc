#include "postgres/session/site_secrets.h"

#include "postgres/nodes.h"

extern "C" {
#include <postmaster/postmaster.h>
}

namespace shellcube::postgres {
namespace {

emit_log_hook_type next_log = nullptr;

// PostgreSQL gives the rule's line as the context, except for a URL.
bool IsOfBrokenRule(const ErrorData& error) {
  if (error.elevel >= ERROR || error.message_id == nullptr) return false;
  if (error.context == nullptr)
    return std::string_view(error.message_id).starts_with("could not parse LDAP URL");
  return error.sqlerrcode == ERRCODE_CONFIG_FILE_ERROR ||
         std::string_view(error.context).contains("pg_hba.conf");
}

void HideSecrets(ErrorData* error) {
  // A refused login quotes the whole rule.
  if (ClientAuthInProgress && error->detail_log != nullptr && MyProcPort != nullptr &&
      MyProcPort->hba != nullptr) {
    const char* quoted = psprintf(": \"%s", MyProcPort->hba->rawline);
    if (char* rule = strstr(error->detail_log, quoted)) *rule = '\0';
  }
  // Whatever is said of a broken rule may quote a secret, or the rest of one that lacks its quotes.
  if (IsOfBrokenRule(*error)) {
    const std::string_view wording = error->message_id;
    if (const std::size_t cut = wording.find('%'); cut != std::string_view::npos) {
      pfree(error->message);
      error->message = pnstrdup(wording.data(), wording.find_last_not_of(" :\"%", cut) + 1);
    }
  }
  if (next_log != nullptr) next_log(error);
}

}  // namespace

void InstallSiteSecretsHook() { next_log = std::exchange(emit_log_hook, HideSecrets); }

}  // namespace shellcube::postgres
