// Hidden subcommands that derive the manual pages and the shell completion from the definitions of
// the other subcommands.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "base/text_file.h"
#include "cli/command.h"

namespace diskbound {
namespace {

// CLI11 represents an option group as a subcommand without a name.
bool IsOptionGroup(const CLI::App* command) { return command->get_name().empty(); }

std::vector<const CLI::App*> ListSubcommands(const CLI::App& command) {
  std::vector<const CLI::App*> subcommands = command.get_subcommands(
      [](const CLI::App* child) { return !IsOptionGroup(child) && !child->get_group().empty(); });
  std::ranges::sort(subcommands, {}, &CLI::App::get_name);
  return subcommands;
}

// Includes the positional arguments and the members of option groups, and omits --help.
std::vector<const CLI::Option*> ListOptions(const CLI::App& command) {
  std::vector<const CLI::Option*> options = command.get_options([&](const CLI::Option* option) {
    return option != command.get_help_ptr() && !option->get_group().empty();
  });
  for (const CLI::App* group : command.get_subcommands(IsOptionGroup)) {
    std::ranges::copy(ListOptions(*group), std::back_inserter(options));
  }
  return options;
}

std::string GetCommandLine(const CLI::App& command) {
  return command.get_parent() == nullptr
             ? command.get_name()
             : fmt::format("{} {}", GetCommandLine(*command.get_parent()), command.get_name());
}

std::string GetPageName(const CLI::App& command) {
  return absl::StrReplaceAll(GetCommandLine(command), {{" ", "-"}});
}

bool TakesValue(const CLI::Option& option) { return option.get_items_expected_max() > 0; }

// CLI11 appends the validators to the type name: "UINT:POSITIVE", "TEXT:{flash,modest}".
std::vector<std::string> ListChoices(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  const size_t start = type_name.find('{');
  if (start == std::string::npos) {
    return {};
  }
  return absl::StrSplit(type_name.substr(start + 1, type_name.find('}') - start - 1), ',');
}

std::string EscapeRoff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n\\&"}});
}

std::string FormatOptionUsage(const CLI::Option& option) {
  const std::string names =
      EscapeRoff(absl::StrReplaceAll(option.get_name(false, true), {{",", ", "}}));
  if (option.get_positional()) {
    return fmt::format("\\fI{}\\fR{}", names, option.get_expected_max() > 1 ? "..." : "");
  }
  if (!TakesValue(option)) {
    return fmt::format("\\fB{}\\fR", names);
  }
  const std::vector<std::string> choices = ListChoices(option);
  const std::string type_name = option.get_type_name();
  return fmt::format("\\fB{}\\fR \\fI{}\\fR", names,
                     EscapeRoff(choices.empty() ? type_name.substr(0, type_name.find(':'))
                                                : fmt::format("{}", fmt::join(choices, "|"))));
}

std::string FormatSynopsis(const CLI::App& command) {
  std::string text = fmt::format(".B {}\n", EscapeRoff(GetCommandLine(command)));
  bool has_optional_option = false;
  for (const CLI::Option* option : ListOptions(command)) {
    if (option->get_required()) {
      text += FormatOptionUsage(*option) + "\n";
    } else if (option->get_positional()) {
      text += fmt::format("[{}]\n", FormatOptionUsage(*option));
    } else {
      has_optional_option = true;
    }
  }
  text += has_optional_option ? "[\\fIOPTION\\fR]...\n" : "";
  return text + (ListSubcommands(command).empty() ? "" : "\\fICOMMAND\\fR ...\n");
}

std::string FormatOptionList(const CLI::App& command) {
  std::string text;
  for (const CLI::Option* option : ListOptions(command)) {
    const std::string default_value = option->get_default_str();
    text += fmt::format(
        ".TP\n{}\n{}{}\n", FormatOptionUsage(*option), EscapeRoff(option->get_description()),
        default_value.empty() ? "" : EscapeRoff(fmt::format(" (default: {})", default_value)));
  }
  if (!command.get_footer().empty()) {
    text += fmt::format(".PP\n{}\n", EscapeRoff(command.get_footer()));
  }
  return text;
}

// The top-level page refers to one page per command. Those pages include their own subcommands.
std::string FormatSubcommands(const CLI::App& command) {
  std::string text;
  for (const CLI::App* child : ListSubcommands(command)) {
    const std::string description = EscapeRoff(child->get_description());
    if (command.get_parent() == nullptr) {
      text += fmt::format(".TP\n.BR {} (8)\n{}\n", EscapeRoff(GetPageName(*child)), description);
    } else {
      text += fmt::format(".SS {}\n{}.PP\n{}\n{}{}", EscapeRoff(child->get_name()),
                          FormatSynopsis(*child), description, FormatOptionList(*child),
                          FormatSubcommands(*child));
    }
  }
  return text;
}

std::string FormatSection(std::string_view title, const std::string& body) {
  return body.empty() ? "" : fmt::format(".SH {}\n{}", title, body);
}

// `sections` is the roff source that follows the synopsis. Its line "@OPTIONS@" is replaced by the
// options and subcommands of `command`.
std::string FormatPage(const CLI::App& command, const std::string& sections) {
  const std::string name = GetPageName(command);
  const std::string options = FormatSection("OPTIONS", FormatOptionList(command)) +
                              FormatSection("COMMANDS", FormatSubcommands(command));
  return fmt::format(".TH {} 8 \"\" \"Diskbound {}\"\n.ad l\n.nh\n", absl::AsciiStrToUpper(name),
                     DISKBOUND_VERSION) +
         FormatSection("NAME",
                       fmt::format("{} \\- {}\n", name, EscapeRoff(command.get_description()))) +
         FormatSection("SYNOPSIS", FormatSynopsis(command)) +
         absl::StrReplaceAll(sections, {{"@OPTIONS@\n", options}});
}

Status WriteManuals(const CLI::App& application, const std::filesystem::path& source_directory,
                    const std::filesystem::path& output_directory) {
  std::vector<const CLI::App*> commands = ListSubcommands(application);
  commands.push_back(&application);
  for (const CLI::App* command : commands) {
    const std::string name = GetPageName(*command);
    ASSIGN_OR_RETURN(const std::string sections, ReadTextFile(source_directory / (name + ".roff")));
    RETURN_IF_ERROR(
        WriteTextFile(output_directory / (name + ".8"), FormatPage(*command, sections)));
  }
  return {};
}

// Returns every subcommand, option or option value that can follow `words`.
std::vector<std::string> ListCompletions(const CLI::App& application,
                                         const std::vector<std::string>& words) {
  const CLI::App* command = &application;
  const CLI::Option* option_without_value = nullptr;
  for (const std::string& word : words) {
    if (std::exchange(option_without_value, nullptr) != nullptr) {
      continue;
    }
    for (const CLI::Option* option : ListOptions(*command)) {
      if (word.starts_with('-') && option->check_name(word) && TakesValue(*option)) {
        option_without_value = option;
      }
    }
    for (const CLI::App* child : ListSubcommands(*command)) {
      command = child->get_name() == word ? child : command;
    }
  }
  if (option_without_value != nullptr) {
    return ListChoices(*option_without_value);
  }
  std::vector<std::string> completions = {"--help"};
  for (const CLI::Option* option : ListOptions(*command)) {
    if (option->nonpositional()) {
      completions.push_back(option->get_name());
    }
  }
  for (const CLI::App* child : ListSubcommands(*command)) {
    completions.push_back(child->get_name());
  }
  return completions;
}

void DefineWriteManuals(CLI::App& application) {
  const auto source_directory = std::make_shared<std::string>();
  const auto output_directory = std::make_shared<std::string>();
  CLI::App& command = *application.add_subcommand("write-manuals", "Write the manual pages");
  command.group("");
  command.add_option("SOURCE_DIRECTORY", *source_directory, "Holds a PAGE.roff for every command")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("OUTPUT_DIRECTORY", *output_directory, "Receives PAGE.8")->required();
  SetAction(command, [&application, source_directory, output_directory] {
    return WriteManuals(application, *source_directory, *output_directory);
  });
}

void DefineListCompletions(CLI::App& application) {
  const auto words = std::make_shared<std::vector<std::string>>();
  CLI::App& command =
      *application.add_subcommand("list-completions", "List what can follow a partial command");
  command.group("");
  command.add_option("WORDS", *words, "After --, the complete words that follow the program name");
  SetAction(command, [&application, words]() -> Status {
    fmt::print("{}\n", fmt::join(ListCompletions(application, *words), "\n"));
    return {};
  });
}

const CommandRegistration kManualRegistration(DefineWriteManuals);
const CommandRegistration kCompletionRegistration(DefineListCompletions);

}  // namespace
}  // namespace diskbound
