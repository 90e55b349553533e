#include "cli/tables/load_options.h"

#include <map>

namespace shellcube::cli {
namespace {

template <class T>
void AddChoice(CLI::App& app, const std::string& name, T& chosen,
               const std::map<std::string, T>& choices, const std::string& help) {
  app.add_option_function<std::string>(
         name, [&chosen, choices](const std::string& word) { chosen = choices.at(word); }, help)
      ->check(CLI::IsMember(choices));
}

}  // namespace

void AddReadOptions(CLI::App& app, load::ReadOptions& options) {
  app.add_option("--encoding", options.encoding, "Of text that isn't UTF-8, such as windows-1252")
      ->type_name("NAME");
  app.add_option_function<std::string>(
         "--delimiter",
         [&options](const std::string& word) {
           const bool is_tab = word == "tab" || word == "\\t";
           if (!is_tab && word.size() != 1) {
             throw CLI::ValidationError("--delimiter", "give one character, or 'tab'");
           }
           options.delimiter = is_tab ? '\t' : word.front();
         },
         "What separates CSV fields, if not a comma, semicolon, tab or bar")
      ->type_name("CHARACTER");
  AddChoice(app, "--decimal", options.spelling.decimal_mark,
            {{"point", load::DecimalMark::kPoint}, {"comma", load::DecimalMark::kComma}},
            "The decimal mark, where a file doesn't show it");
  AddChoice(app, "--date-order", options.spelling.date_order,
            {{"dmy", load::DateOrder::kDayFirst}, {"mdy", load::DateOrder::kMonthFirst}},
            "Whether day or month comes first, where a file doesn't show it");
  app.add_flag("--trim", options.trim, "Drop the spaces around text, which are otherwise kept");
  app.add_option("--null", options.nulls, "A value that means NULL, such as NA or -999; repeatable")
      ->allow_extra_args(false);
  app.add_option(
         "--label", options.labels,
         "A value that means only itself, such as NA for Namibia, Total or -999; repeatable")
      ->allow_extra_args(false);
  app.add_flag_callback(
      "--no-totals", [&options] { options.may_have_totals = false; },
      "A row that is the sum of the others is a fact");
  app.add_option("--header", options.header_line, "The line of a CSV file that names the columns")
      ->type_name("LINE")
      ->check(CLI::PositiveNumber);
  app.add_flag("--quotes,!--no-quotes", options.has_quotes,
               "Whether double quotes enclose CSV values, or are plain characters");
  app.add_flag("--comments,!--no-comments", options.has_comments,
               "Whether CSV lines that begin with # are comments, or facts");
  app.add_flag("--escapes,!--no-escapes", options.has_escapes,
               "Whether backslashes are escapes, as in PostgreSQL's text format");
}

}  // namespace shellcube::cli
