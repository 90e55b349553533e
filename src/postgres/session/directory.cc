#include "postgres/session/directory.h"

#include <ldap.h>

#include "postgres/nodes.h"

namespace shellcube::postgres {
namespace {

struct Rule {
  std::string_view scheme;
  const char* servers;  // If empty, DNS names them.
  int port;             // Or 0 for the scheme's own.
  bool starts_tls;
  const char* base;  // If empty, a login binds as the analyst at once.
  const char* bind_as;
  char* password;
};

std::string ServersOf(const Rule& rule) {
  if (*rule.servers != '\0') return rule.servers;
  char* domain = nullptr;
  char* hosts = nullptr;
  if (ldap_dn2domain(rule.base, &domain) == 0 && domain != nullptr)
    ldap_domain2hostlist(domain, &hosts);
  std::string servers = hosts != nullptr ? hosts : "";
  ldap_memfree(hosts);
  ldap_memfree(domain);
  return servers;
}

std::string UrisOf(const Rule& rule) {
  // PostgreSQL adds a port to every server that the rule names, even to one that has a port.
  const bool adds_port = *rule.servers != '\0';
  const int default_port = rule.scheme == "ldaps" ? LDAPS_PORT : LDAP_PORT;
  const int port = rule.port != 0 ? rule.port : default_port;
  std::string uris;
  for (const auto server : ServersOf(rule) | std::views::split(' ')) {
    if (server.empty()) continue;
    uris.append(rule.scheme).append("://").append(std::string_view(server));
    uris += adds_port ? ":" + std::to_string(port) + " " : " ";
  }
  return uris;
}

int FindBase(LDAP* directory, const char* base) {
  LDAPMessage* found = nullptr;
  const int code = ldap_search_ext_s(directory, base, LDAP_SCOPE_BASE, nullptr, nullptr,
                                     /*attrsonly=*/1, nullptr, nullptr, nullptr, 0, &found);
  ldap_msgfree(found);
  return code;
}

// It calls nothing of PostgreSQL's, and gives LDAP's code.
int Try(const Rule& rule) {
  const std::string uris = UrisOf(rule);
  if (uris.empty()) return LDAP_SERVER_DOWN;  // The library would take its default server.
  LDAP* directory = nullptr;
  int code = ldap_initialize(&directory, uris.c_str());
  if (code != LDAP_SUCCESS) return code;
  constexpr int kVersion = LDAP_VERSION3;
  constexpr timeval kPatience{.tv_sec = 5, .tv_usec = 0};
  ldap_set_option(directory, LDAP_OPT_PROTOCOL_VERSION, &kVersion);
  ldap_set_option(directory, LDAP_OPT_NETWORK_TIMEOUT, &kPatience);
  ldap_set_option(directory, LDAP_OPT_TIMEOUT, &kPatience);
  ldap_set_option(directory, LDAP_OPT_RESTART, LDAP_OPT_ON);  // PostgreSQL's signals interrupt it.
  if (rule.starts_tls) code = ldap_start_tls_s(directory, nullptr, nullptr);
  if (code == LDAP_SUCCESS) {
    berval password{.bv_len = std::strlen(rule.password), .bv_val = rule.password};
    code = ldap_sasl_bind_s(directory, rule.bind_as, LDAP_SASL_SIMPLE, &password, nullptr, nullptr,
                            nullptr);
    // A server may refuse a nameless client, and still admit analysts.
    const bool would_fail_all = LDAP_API_ERROR(code) || code == LDAP_BUSY ||
                                code == LDAP_UNAVAILABLE || code == LDAP_CONFIDENTIALITY_REQUIRED;
    if (*rule.base == '\0' && !would_fail_all) code = LDAP_SUCCESS;
  }
  if (code == LDAP_SUCCESS && *rule.base != '\0') code = FindBase(directory, rule.base);
  ldap_unbind_ext(directory, nullptr, nullptr);
  return code;
}

}  // namespace

Datum TryDirectory(FunctionCallInfo fcinfo) {
  const auto text_at = [&](int index) { return TextDatumGetCString(PG_GETARG_DATUM(index)); };
  const int code = Try({.scheme = text_at(0),
                        .servers = text_at(1),
                        .port = PG_GETARG_INT32(2),
                        .starts_tls = PG_GETARG_BOOL(3),
                        .base = text_at(4),
                        .bind_as = text_at(5),
                        .password = text_at(6)});
  if (code == LDAP_SUCCESS) PG_RETURN_NULL();
  return TextDatum(ldap_err2string(code));
}

}  // namespace shellcube::postgres
