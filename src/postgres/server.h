// PostgreSQL's headers, and the rules for C++ that calls them.
//
// PostgreSQL reports an error by longjmp, which runs no destructor. So a function that calls it
// keeps on its stack only what needs none: nodes, arena messages, Vectors, and pointers from Own.
#pragma once

// These come first because PostgreSQL's headers define macros such as printf, ERROR and Min.
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <exception>
#include <functional>
#include <memory>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "gateway/backend_wire.h"
#include "postgres/memory.h"
#include "postgres/pure/numeric_image.h"
#include "postgres/pure/passes.h"
#include "postgres/pure/term_shapes.h"
#include "postgres/pure/terms.h"
#include "postgres/pure/value_set.h"
#include "proto/gateway.pb.h"
#include "query/cuboid/answer.h"
#include "query/expression/expression.h"
#include "schema/dictionary.h"
#include "schema/schema.h"

// IWYU pragma: begin_exports
extern "C" {
#include <postgres.h>
// The rest depend on postgres.h.
#include <access/htup_details.h>
#include <access/sysattr.h>
#include <access/table.h>
#include <access/transam.h>
#include <access/xact.h>
#include <catalog/namespace.h>
#include <catalog/pg_aggregate.h>
#include <catalog/pg_class.h>
#include <catalog/pg_collation.h>
#include <catalog/pg_foreign_table.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_operator.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_type.h>
#include <commands/explain_format.h>
#include <commands/explain_state.h>
#include <common/file_perm.h>
#include <executor/executor.h>
#include <foreign/fdwapi.h>
#include <foreign/foreign.h>
#include <funcapi.h>
#include <libpq/libpq-be.h>
#include <miscadmin.h>
#include <nodes/extensible.h>
#include <nodes/makefuncs.h>
#include <nodes/nodeFuncs.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/planmain.h>
#include <optimizer/planner.h>
#include <optimizer/prep.h>
#include <optimizer/restrictinfo.h>
#include <optimizer/tlist.h>
#include <parser/parse_agg.h>
#include <parser/parse_clause.h>
#include <parser/parse_coerce.h>
#include <parser/parse_oper.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <storage/latch.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/array.h>
#include <utils/builtins.h>
#include <utils/date.h>
#include <utils/datum.h>
#include <utils/float.h>
#include <utils/fmgroids.h>
#include <utils/guc.h>
#include <utils/json.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/numeric.h>
#include <utils/pg_locale.h>
#include <utils/plancache.h>
#include <utils/rel.h>
#include <utils/relcache.h>
#include <utils/resowner.h>
#include <utils/ruleutils.h>
#include <utils/snapmgr.h>
#include <utils/sortsupport.h>
#include <utils/syscache.h>
#include <utils/timestamp.h>
#include <utils/typcache.h>
#include <utils/varlena.h>
#include <utils/wait_event.h>
}
// IWYU pragma: end_exports

namespace shellcube::postgres {

// A Datum, or SQL's NULL.
using SqlValue = std::optional<Datum>;

// Takes from the current memory context, which frees it all at once. It may raise or wait.
template <class T>
struct ContextAllocator {
  using value_type = T;

  ContextAllocator() = default;
  template <class U>
  explicit ContextAllocator(const ContextAllocator<U>& /*other*/) {}

  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= MAXIMUM_ALIGNOF);
    if (count * sizeof(T) >= kSizeableBytes) DrawMemory(count * sizeof(T));
    return static_cast<T*>(palloc_extended(count * sizeof(T), MCXT_ALLOC_HUGE));
  }
  void deallocate(T* /*memory*/, std::size_t /*count*/) {}
  bool operator==(const ContextAllocator&) const = default;
};

template <class T>
using Vector = std::vector<T, ContextAllocator<T>>;

// An object in the current memory context, whose destructor need never run.
template <class T, class... Args>
T* New(Args&&... args) {
  static_assert(alignof(T) <= MAXIMUM_ALIGNOF);
  return new (palloc(sizeof(T))) T(std::forward<Args>(args)...);
}

// An object that is destroyed with the current memory context, after an error too.
template <class T, class... Args>
T* Own(Args&&... args) {
  auto* callback = New<MemoryContextCallback>();
  T* object = New<T>(std::forward<Args>(args)...);
  callback->func = [](void* owned) { static_cast<T*>(owned)->~T(); };
  callback->arg = object;
  MemoryContextRegisterResetCallback(CurrentMemoryContext, callback);
  return object;
}

template <class Body>
auto InContext(MemoryContext context, Body body) {
  MemoryContext outer = MemoryContextSwitchTo(context);
  auto result = body();
  MemoryContextSwitchTo(outer);
  return result;
}

inline char* CString(std::string_view text) { return pnstrdup(text.data(), text.size()); }

inline Datum TextDatum(std::string_view text) {
  return PointerGetDatum(cstring_to_text_with_len(text.data(), static_cast<int>(text.size())));
}

inline std::string_view TextOf(Datum datum) {
  const text* value = DatumGetTextPP(datum);
  return {VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value)};
}

// Returns what `ours` must call in turn.
template <class Hook>
Hook ReplaceHook(Hook& hook, Hook ours, Hook standard) {
  const Hook previous = std::exchange(hook, ours);
  return previous != nullptr ? previous : standard;
}

[[noreturn]] void Raise(int sqlstate, const char* cause, const char* remedy = nullptr);
[[noreturn]] void Raise(const Error& error);

// Raises if it has been dropped. A statement holds no lock on its functions.
char* FunctionName(Oid function);

// Keeps the value in the current memory context, or raises the error.
template <class Make>
auto& OwnOrRaise(Make make) {
  auto* result = Own<decltype(make())>(make());
  if (!*result) Raise(result->error());
  return **result;
}

// Wraps each call from PostgreSQL. An exception that reached it would end every connection.
template <class Body>
auto Entered(Body body) {
  std::array<char, 128> what{};
  try {
    return body();
  } catch (const std::exception& exception) {
    strlcpy(what.data(), exception.what(), what.size());
  }
  Raise(ERRCODE_OUT_OF_MEMORY, what.data());
}

}  // namespace shellcube::postgres
