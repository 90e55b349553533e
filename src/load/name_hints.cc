#include "load/name_hints.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

namespace shellcube::load {
namespace {

constexpr std::string_view kPeople[] = {
    "participant", "patient", "person",    "subject",    "subj",        "usubj", "donor",
    "customer",    "cust",    "user",      "individual", "beneficiary", "bene",  "respondent",
    "member",      "client",  "volunteer", "enrollee",   "pat",         "pt",    "nhs"};
// The ids of UK Biobank, NHANES, hospitals and PLINK.
constexpr std::string_view kPersonIds[] = {"eid", "seqn", "mrn", "pid", "iid"};
constexpr std::string_view kKeys[] = {"id", "key", "uuid", "guid", "identifier"};
constexpr std::string_view kCounters[] = {"no", "number", "nr", "nbr"};
constexpr std::string_view kCodes[] = {
    "code",      "codes",  "cd",    "icd", "icdcm", "dx",     "diag",  "diagnosis", "dgns",
    "procedure", "cpt",    "hcpcs", "drg", "ndc",   "snomed", "loinc", "opcs",      "atc",
    "zip",       "postal", "fips",  "sku", "npi",   "ssn",    "phone", "isbn",      "version"};
constexpr std::string_view kDates[] = {"date", "dob", "dod", "dt"};
constexpr std::string_view kCategories[] = {
    "year",  "quarter", "month", "week",  "weekday", "day",  "hour",     "type",  "class",
    "group", "band",    "stage", "grade", "level",   "flag", "category", "status"};
constexpr std::string_view kAmounts[] = {"price",  "cost",  "revenue", "profit",
                                         "amount", "total", "quantity"};
// With one of these, as in "age_at_diagnosis", a name is about a code but doesn't hold it.
constexpr std::string_view kQuantities[] = {"age",     "count", "score",   "rate",   "days",
                                            "years",   "time",  "minutes", "weight", "duration",
                                            "percent", "n",     "num",     "charge", "fee"};

// Names run words together, as in "custkey", and number them, as in "dx2". Two letters at the end
// say too little, as in "paid".
bool HasWord(std::span<const std::string> own, std::span<const std::string_view> words) {
  const auto matches = [](std::string_view mine, std::string_view word) {
    mine = mine.substr(0, mine.find_last_not_of("0123456789") + 1);
    return word.size() > 2 ? mine.ends_with(word) : mine == word;
  };
  return std::ranges::find_first_of(own, words, matches) != own.end();
}

}  // namespace

std::vector<std::string> WordsOf(std::string_view name) {
  std::vector<std::string> words = absl::StrSplit(name, absl::ByAnyChar("_ .-"), absl::SkipEmpty());
  if (words.empty()) words.emplace_back(name);
  return words;
}

bool NamesAPerson(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  if (std::ranges::contains(kPersonIds, own.back()) || own.front() == "eid") return true;
  const auto is_among = [&](const std::string& word) { return std::ranges::contains(own, word); };
  return std::ranges::any_of(kPeople, [&](std::string_view view) {
    const std::string person(view);
    // Alone, "pt" is as likely a clotting time, and "member" a yes or a no.
    const bool stands_alone = own.size() == 1 && person.size() > 3 && person != "member";
    if (is_among(person)) return stands_alone || HasWord(own, kKeys) || HasWord(own, kCounters);
    const auto is_joined = [&](std::string_view key) {
      return is_among(person + std::string(key));
    };
    return std::ranges::any_of(kKeys, is_joined) || std::ranges::any_of(kCounters, is_joined);
  });
}

Hint HintOf(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  if (NamesAPerson(name) || HasWord(own, kKeys)) return Hint::kKey;
  if (HasWord(std::span(own).last(1), std::span(kCodes).first(1))) return Hint::kCode;
  const bool is_quantity = HasWord(own, kAmounts) || HasWord(own, kQuantities);
  if (HasWord(own, kDates) && !is_quantity) return Hint::kDate;
  if (HasWord(own, kCategories) || HasWord(own, kCounters)) return Hint::kCategory;
  if (HasWord(own, kCodes) && !is_quantity) return Hint::kCode;
  return HasWord(own, kAmounts) ? Hint::kAmount : Hint::kNone;
}

}  // namespace shellcube::load
