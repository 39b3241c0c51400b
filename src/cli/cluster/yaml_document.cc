#include "cli/cluster/yaml_document.h"

#include <fmt/format.h>
#include <yaml-cpp/eventhandler.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <regex>
#include <set>
#include <sstream>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"

namespace epochwall::cluster {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// The parser's message does not name a character that an editor shows as a space, and its line may be a later one.
std::string FindSyntaxHint(const std::string& text, int error_line_index) {
  std::string hint;
  int line_index = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const auto set_hint = [&](std::string_view cause) { hint = fmt::format("; line {} {}", line_index + 1, cause); };
    if (absl::StrContains(line.substr(0, line.find_first_not_of(" \t")), '\t')) set_hint("is indented with a tab");
    if (absl::StrContains(line, "\u00a0")) set_hint("has a no-break space");
    if (absl::StartsWith(line, "```")) set_hint("is a Markdown code fence");
    const absl::string_view content = absl::StripLeadingAsciiWhitespace(line);
    if (absl::StartsWith(content, "//") || absl::StartsWith(content, "/*") || absl::StrContains(content, ", //"))
      set_hint("has a C-style comment; start comments with '#'");
    if (++line_index > error_line_index) break;
  }
  return hint;
}

// Windows tools write UTF-16. The parser reads it too, but the checks before it need UTF-8.
std::string DecodeUtf16(const std::string& text) {
  const size_t low_byte_index = text.starts_with("\xfe\xff") || text.front() == '\0' ? 1 : 0;
  std::u16string code_units;
  for (size_t offset = 0; offset + 1 < text.size(); offset += 2) {
    code_units += static_cast<char16_t>(static_cast<uint8_t>(text[offset + low_byte_index]) |
                                        static_cast<uint8_t>(text[offset + 1 - low_byte_index]) << 8);
  }
  try {
    if (text.size() % 2 != 0 || code_units.find(u'\0') != std::u16string::npos)
      throw boost::locale::conv::conversion_error();
    return boost::locale::conv::utf_to_utf<char>(code_units, boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    throw YAML::Exception(YAML::Mark(), "the file is neither UTF-8 nor UTF-16 text");
  }
}

// JSON escapes a character above U+FFFF as a surrogate pair, which the parser refuses. Other YAML is left alone,
// because there a backslash outside double quotes is no escape.
void DecodeSurrogatePairs(std::string& text) {
  if (!absl::StrContains(text, "\\ud") && !absl::StrContains(text, "\\uD")) return;
  boost::system::error_code error;
  boost::json::parse(text, error);
  if (error) return;
  const std::regex escape(R"(\\\\|(\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}))", std::regex::icase);
  std::string decoded;
  auto position = text.cbegin();
  for (std::smatch match; std::regex_search(position, text.cend(), match, escape); position = match[0].second) {
    decoded += match.prefix();
    decoded += match[1].matched ? std::string(boost::json::parse('"' + match.str() + '"').as_string()) : match.str();
  }
  text = decoded.append(position, text.cend());
}

// Returns the offset in `text` of the content of the node at `mark`, which is at its anchor or tag if it has one.
size_t SkipProperties(std::string_view text, const YAML::Mark& mark) {
  size_t offset = mark.pos;
  while (offset < text.size() && absl::StrContains("&!#", text[offset]))
    offset = text.find_first_not_of(" \t\n", text.find_first_of(text[offset] == '#' ? "\n" : " \t\n", offset));
  return std::min(offset, text.size());
}

int GetColumn(std::string_view text, size_t offset) {
  return static_cast<int>(offset - (text.rfind('\n', offset) + 1));
}

// The parser lets a quoted value continue at any indentation, so a stray quote many rules later could close it.
// `start` is the offset of a value in `text`, and `block_column` the column of the enclosing block collection.
bool HasUnderindentedLine(std::string_view text, size_t start, int block_column) {
  const char quote = start < text.size() ? text[start] : ' ';
  if (quote != '"' && quote != '\'') return false;
  for (size_t offset = start + 1; offset < text.size(); ++offset) {
    if (text.substr(offset).starts_with(quote == '"' ? "\\" : "''")) {
      ++offset;
    } else if (text[offset] == quote) {
      break;
    } else if (text[offset] == '\n') {
      const size_t next = text.find_first_not_of(' ', offset + 1);
      if (next == std::string_view::npos || text[next] == '\n') continue;
      const size_t first = text.find_first_not_of(' ', text.rfind('\n', start) + 1);
      if (GetColumn(text, next) <= std::max(block_column, first < start ? GetColumn(text, first) : -1)) return true;
    }
  }
  return false;
}

// At a token that cannot begin a value, the parser returns empty documents without end, and consumes nothing.
class ProgressChecker : public YAML::EventHandler {
 public:
  explicit ProgressChecker(std::string_view text) : text_(text) {}

  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(document_position_, mark.pos) == mark.pos)
      throw YAML::Exception(mark, "unexpected character outside the top-level value");
  }
  void OnScalar(const YAML::Mark& mark, const std::string&, YAML::anchor_t, const std::string&) override {
    last_scalar_mark_ = mark;
    const size_t start = SkipProperties(text_, mark);
    if (HasUnderindentedLine(text_, start, block_columns_.back()))
      throw YAML::Exception(mark, YAML::ErrorMsg::DOC_IN_SCALAR);
    if (text_.substr(start).starts_with('"')) double_quote_offsets_.insert(start);
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnSequenceStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value style) override {
    BeginCollection(mark, style);
  }
  void OnSequenceEnd() override { block_columns_.pop_back(); }
  void OnMapStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t,
                  YAML::EmitterStyle::value style) override {
    BeginCollection(mark, style);
  }
  void OnMapEnd() override { block_columns_.pop_back(); }

  const YAML::Mark& last_scalar_mark() const { return last_scalar_mark_; }
  const std::set<size_t>& double_quote_offsets() const { return double_quote_offsets_; }

 private:
  void BeginCollection(const YAML::Mark& mark, YAML::EmitterStyle::value style) {
    const int column =
        style == YAML::EmitterStyle::Block ? GetColumn(text_, SkipProperties(text_, mark)) : block_columns_.back();
    block_columns_.push_back(column);
  }

  std::vector<int> block_columns_{-1};
  std::string_view text_;
  int document_position_ = -1;
  YAML::Mark last_scalar_mark_;
  std::set<size_t> double_quote_offsets_;  // Where values begin.
};

// Refuses the invalid YAML that YAML::LoadAll accepts or loops on (journal/bugs/clients-unclosed-quote-drops-rules.md).
// Returns the offsets of the double-quoted values.
std::set<size_t> CheckSyntax(const std::string& text) {
  // The parser lets the end of the input close a quoted value, but not a document's end marker.
  std::istringstream stream(text + "\n...\n");
  YAML::Parser parser(stream);
  ProgressChecker checker(text);
  try {
    while (parser.HandleNextDocument(checker)) continue;
  } catch (const YAML::Exception& error) {
    if (error.msg != YAML::ErrorMsg::DOC_IN_SCALAR) {
      YAML::Mark mark = error.mark;
      mark.line = std::min<int>(mark.line, std::ranges::count(text, '\n'));
      throw YAML::Exception(mark, error.msg + FindSyntaxHint(text, mark.line));
    }
    throw YAML::Exception(checker.last_scalar_mark(), "a quoted value on or after this line has no closing quote");
  }
  return checker.double_quote_offsets();
}

// The parser decodes the escapes \_ and \N as single bytes, which are not UTF-8.
std::string ReplaceLatin1Escapes(std::string_view text, const std::set<size_t>& double_quote_offsets) {
  std::string result;
  size_t copied_size = 0;
  for (const size_t start : double_quote_offsets) {
    for (size_t offset = start + 1; offset + 1 < text.size() && text[offset] != '"'; ++offset) {
      if (text[offset] != '\\') continue;
      const char escape = text[++offset];
      if (escape != '_' && escape != 'N') continue;
      result.append(text, copied_size, offset - copied_size).append(escape == '_' ? "xA0" : "x85");
      copied_size = offset + 1;
    }
  }
  return result.append(text, copied_size);
}

}  // namespace

void NormalizeLineEnds(std::string& text) { absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text); }

YAML::Node ParseYamlDocument(std::string text) {
  if (absl::StrContains(text, '\0')) text = DecodeUtf16(text);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());  // The parser's positions omit it.
  NormalizeLineEnds(text);
  DecodeSurrogatePairs(text);
  text = ReplaceLatin1Escapes(text, CheckSyntax(text));
  // Assigning to a YAML::Node changes what it refers to, so the vector is only appended to.
  std::vector<YAML::Node> documents;
  std::ranges::copy_if(YAML::LoadAll(text), std::back_inserter(documents),
                       [](const YAML::Node& document) { return !document.IsNull(); });
  if (documents.size() == 1) return documents.front();
  throw YAML::Exception(documents.empty() ? YAML::Mark() : documents[1].Mark(),
                        fmt::format("the file has {} documents; expected 1", documents.size()));
}

}  // namespace epochwall::cluster
