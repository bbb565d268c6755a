{{ config(materialized='materialized_view') }}
select sum(total) as total from {{ source('raw', 'orders') }}
