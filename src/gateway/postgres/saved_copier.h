// Makes or updates this gateway's copy of one saved object, a step at a time.
#pragma once

#include <optional>

#include "cluster/saved/sections.h"
#include "gateway/postgres/roles.h"
#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {

// This gateway's record of a saved object.
struct SavedCopy {
  std::string object;  // Its OID. Empty if it isn't here.
  pb::SavedProgress progress;
  bool has_problem = false;
  std::string lacks;  // As in the table "shellcube private".saved.
};

bool IsDuplicate(const Error& error);

// A step that fails leaves the transaction failed. Thread-safety: that of its transaction.
class SavedCopier {
 public:
  struct Context {
    SqlTransaction& transaction;
    net::Network& network;
    const pb::State& state;
    const Roles& roles;
    bool may_end_others = false;  // Otherwise it hardly waits for their locks.
  };

  // Requires: the arguments outlive it.
  SavedCopier(const Context& context, const pb::SavedObject& object, SavedCopy copy = {});

  // For an object that only this gateway has.
  SavedCopier(const Context& context, const pb::SavedCleared::Local& local);

  // These two are those of postgres/saved/replacing.h.
  static Result<pb::SavedCleared> Clear(const Context& context, const pb::SavedClearing& request);
  static Status DropFormers(const Context& context);

  Status MakeEmpty();
  // With its rows and grants.
  Status Make();
  // These two note what they can't make, and go on.
  Status MakeAdditions();
  Status MakeForeignKeys();
  Status Finish();

  // Whether any of those that it lacks could be made now.
  bool MakesAnyLacking();

  // Brings its rows, counters and settings up to date. Requires: its definition is.
  Status Refresh();

  Status NoteFailure(const Error& error);

  [[nodiscard]] const pb::SavedObject& object() const { return *object_; }
  // Null for a saved object.
  [[nodiscard]] const pb::SavedCleared::Local* local() const { return local_; }
  // Empty unless it has failed to make some of it.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  Result<std::string> Ask(const std::string& sql);
  Status Call(std::string_view function, const std::string& arguments);
  Result<std::string> RunAs(const std::string& token, const std::string& sql);
  Result<std::string> Define(const std::string& sql);
  Result<std::string> RunWithRightsLent(const std::string& token, const std::string& role,
                                        const std::string& sql);
  Result<const char*> MakeStandIn(const pb::SavedSource& source);
  Status FindOrMakeSchema();
  Status Add(const std::string& sql, const std::string& otherwise = {});
  Status ForEachPartAfter(std::uint64_t place,
                          absl::FunctionRef<Status(const pb::SharedRows&, bool is_removal)> visit);
  Status Fill(bool is_new);
  Status Apply(absl::FunctionRef<bool(const pb::SavedSetting&)> is_wanted);
  Status ClearSettings();
  Status Note(const pb::SavedProgress& progress);
  [[nodiscard]] std::string ParentsLacked() const;
  [[nodiscard]] std::string Catalog() const;

  const Context* context_;
  const pb::SavedObject* object_;
  const pb::SavedCleared::Local* local_ = nullptr;
  SavedCopy copy_;
  std::string problem_;
  bool lacks_policy_ = false;
};

}  // namespace shellcube::gateway
