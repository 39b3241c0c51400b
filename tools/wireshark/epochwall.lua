-- Shows the stamp in Epochwall's Geneve option. Wireshark decodes Geneve and the inner packet by itself.
--   tshark -X lua_script:epochwall.lua -r capture.pcap -Y 'epochwall.stamp < 42'
-- The layout is in docs/formats.md.

local OPTION_CLASS = 0xff45
local PACKET_OPTION, MESSAGE_OPTION = 0x81, 0x82
local GENEVE_HEADER_SIZE = 8

local protocol = Proto("epochwall", "Epochwall tunnel option")

local function define_flag(name, label, mask)
  return {21, 1, ProtoField.bool("epochwall.flags." .. name, label, 8, nil, mask)}
end

-- Each entry is {offset in the Geneve header, size, field}.
local COMMON_FIELDS = {
  {12, 8, ProtoField.bytes("epochwall.tag", "Authentication tag")},
  {20, 1, ProtoField.uint8("epochwall.key_id", "Key ID")},
  {24, 4, ProtoField.ipv4("epochwall.sender.address", "Sender address")},
  {22, 2, ProtoField.uint16("epochwall.sender.port", "Sender UDP port")},
}
local OPTION_FIELDS = {
  [PACKET_OPTION] = {
    {28, 8, ProtoField.uint64("epochwall.stamp", "Stamp (allowed at epoch)")},
    {36, 8, ProtoField.uint64("epochwall.source_port", "Source port number")},
    {44, 8, ProtoField.uint64("epochwall.destination_port", "Destination port number")},
    {52, 8, ProtoField.uint64("epochwall.birth", "Birth (milliseconds since 1970; not for TCP)")},
    {60, 2, ProtoField.uint16("epochwall.src_port", "L4 source port")},
    {62, 2, ProtoField.uint16("epochwall.dst_port", "L4 destination port")},
    {67, 1, ProtoField.uint8("epochwall.protocol", "IP protocol")},
    define_flag("from_initiator", "From the initiator", 0x01),
    define_flag("opening", "Opening", 0x02),
    define_flag("guessed", "Guessed orientation", 0x04),
    define_flag("unverified", "Unverified", 0x08),
    define_flag("redirected", "Redirected", 0x10),
    define_flag("icmp_reply", "ICMP reply", 0x20),
  },
  [MESSAGE_OPTION] = {
    {28, 2, ProtoField.uint16("epochwall.message.size", "Message size")},
    {30, 1, ProtoField.uint8("epochwall.message.type", "Message type")},
  },
}

local registered_fields = {}
for _, list in ipairs({COMMON_FIELDS, OPTION_FIELDS[PACKET_OPTION], OPTION_FIELDS[MESSAGE_OPTION]}) do
  for _, entry in ipairs(list) do table.insert(registered_fields, entry[3]) end
end
protocol.fields = registered_fields

local function add_fields(tree, header, entries)
  for _, entry in ipairs(entries) do
    if entry[1] + entry[2] <= header:len() then tree:add(entry[3], header:range(entry[1], entry[2])) end
  end
end

-- A post-dissector, because Geneve's dissector has no table for options.
local get_geneve = Field.new("geneve")

function protocol.dissector(_, _, tree)
  local geneve = get_geneve()
  if not geneve or geneve.len < GENEVE_HEADER_SIZE + 4 then return end
  local header = geneve.range
  local option_fields = OPTION_FIELDS[header:range(10, 1):uint()]
  if header:range(GENEVE_HEADER_SIZE, 2):uint() ~= OPTION_CLASS or not option_fields then return end
  local subtree = tree:add(protocol, header:range(GENEVE_HEADER_SIZE))
  add_fields(subtree, header, option_fields)
  add_fields(subtree, header, COMMON_FIELDS)
end

register_postdissector(protocol)
